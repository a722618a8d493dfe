package no.flette.testkit.setup;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The machines on which the nodes of a {@link ManualGrid} run. */
interface Hosts extends Closeable {
  /** Returns the IP address at which other nodes reach server number {@code serverIndex}. */
  String getServerAddress(String nodeName, int serverIndex) throws IOException;

  /** Returns the command that runs its arguments on the node's machine. */
  List<String> getCommandPrefix(String nodeName) throws IOException;

  /** This machine. Each server has its own address on Linux, where all of 127.0.0.0/8 is local. */
  final class Loopback implements Hosts {
    @Override
    public String getServerAddress(String nodeName, int serverIndex) {
      return System.getProperty("os.name").equals("Linux")
          ? "127.0.1." + (serverIndex + 1)
          : "localhost";
    }

    @Override
    public List<String> getCommandPrefix(String nodeName) {
      return List.of();
    }

    @Override
    public void close() {}
  }
}
