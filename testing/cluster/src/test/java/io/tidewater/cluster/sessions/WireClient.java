package io.tidewater.cluster.sessions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.postgresql.shaded.com.ongres.scram.client.ScramClient;
import org.postgresql.shaded.com.ongres.scram.common.exception.ScramException;

/**
 * Sends exactly the messages that it is given, which no driver does. A step is either SQL for the simple protocol, or {@code >}
 * and some of these with {@code &} between them, which a Sync follows. The name {@code -} is the empty one.
 *
 * <pre>
 * parse STATEMENT[:OID...] SQL
 * bind[-binary] PORTAL STATEMENT [VALUE...]
 * describe S|P NAME
 * execute PORTAL [ROWS]
 * close S|P NAME
 * </pre>
 */
final class WireClient implements Closeable {
    private static final int PROTOCOL_3_0 = 3 << 16;

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;
    private final Map<String, String> parameters = new HashMap<>();

    WireClient(URI url) throws IOException {
        socket = new Socket(url.getHost(), url.getPort());
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        List<String> login = Splitter.on(':').splitToList(url.getUserInfo());
        sendBody(
                PROTOCOL_3_0,
                "user",
                login.getFirst(),
                "database",
                url.getPath().substring(1),
                "");
        try {
            logIn(login.getLast());
        } catch (ScramException e) {
            throw new IOException(e);
        }
        var _ = replies();
    }

    private void logIn(String password) throws IOException, ScramException {
        if (authentication().getInt() == 0) {
            return;
        }
        ScramClient scram = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username("*")
                .password(password.toCharArray())
                .build();
        byte[] first = scram.clientFirstMessage().toString().getBytes(UTF_8);
        send('p', "SCRAM-SHA-256", first.length, first);
        scram.serverFirstMessage(
                UTF_8.decode(authentication().position(Integer.BYTES)).toString());
        send('p', (Object) scram.clientFinalMessage().toString().getBytes(UTF_8));
    }

    private ByteBuffer authentication() throws IOException {
        out.flush();
        in.skipNBytes(1);
        return body();
    }

    /** The last value that the server has reported. */
    String parameter(String name) {
        return parameters.get(name);
    }

    /** Returns the replies, of which the last has the transaction's status. */
    List<String> take(String step) throws IOException {
        if (!step.startsWith("> ")) {
            send('Q', step);
            return replies();
        }
        for (String message : Splitter.on(" & ").split(step.substring(2))) {
            sendExtended(Splitter.on(' ').splitToStream(message).toList());
        }
        send('S');
        return replies();
    }

    private void sendExtended(List<String> words) throws IOException {
        List<Object> parts = new ArrayList<>();
        switch (words.getFirst()) {
            case "parse" -> {
                List<String> head = Splitter.on(':').splitToList(words.get(1));
                parts.addAll(List.of(name(head.getFirst()), String.join(" ", words.subList(2, words.size())), (short)
                        (head.size() - 1)));
                head.stream().skip(1).map(Integer::valueOf).forEach(parts::add);
            }
            case "bind", "bind-binary" -> {
                parts.addAll(List.of(name(words.get(1)), name(words.get(2)), (short) 0, (short) (words.size() - 3)));
                for (String value : words.subList(3, words.size())) {
                    byte[] bytes = value.getBytes(UTF_8);
                    parts.addAll(value.equals("null") ? List.of(-1) : List.of(bytes.length, bytes));
                }
                parts.addAll(List.of((short) 1, (short) (words.getFirst().equals("bind") ? 0 : 1)));
            }
            case "execute" ->
                parts.addAll(List.of(name(words.get(1)), words.size() > 2 ? Integer.parseInt(words.get(2)) : 0));
            case "describe", "close" -> parts.add(words.get(1) + name(words.get(2)));
            default -> throw new IllegalArgumentException("There is no message " + words);
        }
        send(Character.toUpperCase(words.getFirst().charAt(0)), parts.toArray());
    }

    private static String name(String word) {
        return word.equals("-") ? "" : word;
    }

    private void send(char type, Object... parts) throws IOException {
        out.write(type);
        sendBody(parts);
    }

    private void sendBody(Object... parts) throws IOException {
        ByteArrayDataOutput body = ByteStreams.newDataOutput();
        for (Object part : parts) {
            switch (part) {
                case Short number -> body.writeShort(number);
                case Integer number -> body.writeInt(number);
                case byte[] bytes -> body.write(bytes);
                default -> body.write((part + "\0").getBytes(UTF_8));
            }
        }
        byte[] bytes = body.toByteArray();
        out.writeInt(Integer.BYTES + bytes.length);
        out.write(bytes);
    }

    /** An error takes the place of all that its statement has sent, since servers may notice it at different steps. */
    private List<String> replies() throws IOException {
        out.flush();
        List<String> replies = new ArrayList<>();
        for (int completed = 0; ; ) {
            char type = (char) in.readByte();
            ByteBuffer body = body();
            switch (type) {
                case 'N', 'K', 'R' -> {}
                case 'S' -> parameters.put(string(body), string(body));
                case 'T' -> replies.add("columns " + list(body, () -> column(body)));
                case 't' -> replies.add("parameters " + list(body, () -> Integer.toString(body.getInt())));
                case 'D' -> replies.add("row " + list(body, () -> cell(body)));
                case 'd' -> replies.add("data " + printable(body.array()));
                case 'C', 's' -> {
                    replies.add(type == 'C' ? string(body) : "suspended");
                    completed = replies.size();
                }
                case 'E' -> {
                    replies.subList(completed, replies.size()).clear();
                    replies.add("error "
                            + Stream.generate(() -> string(body))
                                    .filter(field -> field.startsWith("C"))
                                    .findFirst()
                                    .orElseThrow()
                                    .substring(1));
                }
                case 'Z' -> {
                    replies.add("status " + (char) body.get());
                    return replies;
                }
                default -> replies.add("message " + type);
            }
        }
    }

    private ByteBuffer body() throws IOException {
        return ByteBuffer.wrap(in.readNBytes(in.readInt() - Integer.BYTES));
    }

    private static List<String> list(ByteBuffer body, Supplier<String> item) {
        return Stream.generate(item).limit(body.getShort()).toList();
    }

    private static String column(ByteBuffer body) {
        String name = string(body);
        int start = body.position();
        body.position(start + 18);
        return name + " " + body.getInt(start + 6) + (body.getShort(start + 16) == 0 ? "" : " binary");
    }

    private static String cell(ByteBuffer body) {
        int length = body.getInt();
        byte[] bytes = new byte[Math.max(length, 0)];
        body.get(bytes);
        return length < 0 ? "(null)" : printable(bytes);
    }

    private static String printable(byte[] bytes) {
        return URLEncoder.encode(new String(bytes, ISO_8859_1), ISO_8859_1);
    }

    private static String string(ByteBuffer body) {
        var text = new StringBuilder();
        for (byte next = body.get(); next != 0; next = body.get()) {
            text.append((char) Byte.toUnsignedInt(next));
        }
        return text.toString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
