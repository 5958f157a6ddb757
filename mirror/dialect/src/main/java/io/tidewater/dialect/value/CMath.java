package io.tidewater.dialect.value;

import com.google.common.base.Suppliers;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Collections;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;

/** The mathematics of the machine's C library. PostgreSQL calls that too, and Java's own differs in the last digit. */
public final class CMath {
    private CMath() {}

    public static DoubleUnaryOperator unary(String name) {
        Supplier<MethodHandle> function =
                Suppliers.memoize(() -> MethodHandles.dropArguments(link(name, 1), 1, double.class));
        return value -> call(function.get(), value, 0);
    }

    public static DoubleBinaryOperator binary(String name) {
        Supplier<MethodHandle> function = Suppliers.memoize(() -> link(name, 2));
        return (first, second) -> call(function.get(), first, second);
    }

    @SuppressWarnings("restricted") // These functions touch no memory.
    private static MethodHandle link(String name, int parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(
                        ValueLayout.JAVA_DOUBLE,
                        Collections.nCopies(parameters, ValueLayout.JAVA_DOUBLE).toArray(ValueLayout[]::new)),
                Linker.Option.critical(false));
    }

    private static double call(MethodHandle function, double first, double second) {
        try {
            return (double) function.invokeExact(first, second);
        } catch (Throwable e) {
            throw new IllegalStateException("The C library could not be called", e);
        }
    }
}
