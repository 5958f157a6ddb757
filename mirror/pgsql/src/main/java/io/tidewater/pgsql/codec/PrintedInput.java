package io.tidewater.pgsql.codec;

import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.type.DataType;
import io.tidewater.pgsql.type.Datum;
import io.tidewater.pgsql.type.Field;
import io.tidewater.pgsql.type.PgType;
import io.tidewater.pgsql.type.PrintedType;
import io.tidewater.pgsql.type.TypeIdentity;
import io.tidewater.pgsql.type.UserType;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;

/** Turns the binary form of a parameter into its text, for the types that are held as text. */
final class PrintedInput {
    private PrintedInput() {}

    static String read(Field.Printed printed, byte[] bytes, int from, int to) {
        TypeIdentity type = printed.type();
        PgArray.ElementReader scalar = (start, end) -> scalar(type, ByteBuffer.wrap(bytes, start, end - start));
        try {
            return printed.array()
                    ? PgArray.readBinary(type.oid(), scalar, () -> invalid(type), bytes, from, to)
                            .toString(type.delimiter())
                    : scalar.read(from, to);
        } catch (BufferUnderflowException _) {
            throw invalid(type);
        }
    }

    private static String scalar(TypeIdentity type, ByteBuffer in) {
        String text = switch (type) {
            case UserType user
            when user.isEnum() || user.typeName().equals("citext") -> value(PgType.TEXT, in, in.remaining());
            case PrintedType.REGCLASS,
                    PrintedType.REGTYPE,
                    PrintedType.REGNAMESPACE,
                    PrintedType.REGPROC,
                    PrintedType.REGPROCEDURE,
                    PrintedType.REGROLE -> Integer.toUnsignedString(in.getInt());
            case PrintedType.JSONPATH -> {
                if (in.get() != 1) {
                    throw invalid(type);
                }
                yield value(PgType.TEXT, in, in.remaining());
            }
            case PrintedType.INET, PrintedType.CIDR -> network(type, in);
            case PrintedType own
            when own.bounds().isPresent() -> range(own.bounds().orElseThrow(), in);
            default ->
                throw PgException.unsupported("a parameter of type " + type.sqlName() + " in binary")
                        .withHint("Send it as text.");
        };
        if (in.hasRemaining()) {
            throw invalid(type);
        }
        return text;
    }

    private static String network(TypeIdentity type, ByteBuffer in) {
        int bits = in.get() == 2 ? 32 : 128;
        int prefix = Byte.toUnsignedInt(in.get());
        in.get(); // Whether it is a cidr.
        byte[] address = new byte[bits / Byte.SIZE];
        if (in.get() != address.length || prefix > bits) {
            throw invalid(type);
        }
        in.get(address);
        return new Inet(new BigInteger(1, address), bits, prefix).toString();
    }

    private static String range(PgType bounds, ByteBuffer in) {
        int flags = in.get();
        if ((flags & 1) != 0) {
            return PgRange.EMPTY.toString();
        }
        String lower = (flags & 8) != 0 ? null : value(bounds, in, in.getInt());
        String upper = (flags & 16) != 0 ? null : value(bounds, in, in.getInt());
        return new PgRange(false, lower, (flags & 2) != 0, upper, (flags & 4) != 0).toString();
    }

    private static String value(PgType type, ByteBuffer in, int length) {
        if (length < 0 || length > in.remaining()) {
            throw invalid(type);
        }
        var value = new Datum();
        Input.binary(DataType.of(type), in.array(), in.position(), in.position() + length, ZoneOffset.UTC, value);
        in.position(in.position() + length);
        return Codecs.format(DataType.of(type), value, ZoneOffset.UTC);
    }

    private static PgException invalid(TypeIdentity type) {
        return new PgException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type.sqlName());
    }
}
