package holdup.jobs;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** A blocking client of the drill's Redis, for commands in ASCII whose reply is one value. */
public final class Redis implements Closeable {
  private final Socket socket = new Socket(Drill.SERVER, 6379);
  private final BufferedReader replies;

  public Redis() throws IOException {
    socket.setTcpNoDelay(true);
    replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
  }

  /** Returns null if Redis has no such value. */
  public String call(String... words) throws IOException {
    final StringBuilder request = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    socket.getOutputStream().write(request.toString().getBytes(StandardCharsets.US_ASCII));
    final String reply = replies.readLine();
    return switch (reply.charAt(0)) {
        case '+', ':' -> reply.substring(1);
        case '$' -> reply.equals("$-1") ? null : replies.readLine();
        default -> throw new IOException("Redis said " + reply);
    };
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
