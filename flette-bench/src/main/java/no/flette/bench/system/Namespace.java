package no.flette.bench.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The network namespace of one node. It has no name: a process holds it until that process's
 * standard input closes, so it cannot outlive this JVM.
 */
public final class Namespace {
  static final String INTERFACE = "eth0";

  /** Ethernet, IPv4, and TCP with timestamps. */
  private static final int HEADER_BYTES = 66;

  private final Process holder;
  private final String address;

  Namespace(String address) throws IOException {
    this.address = address;
    holder =
        new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (holder.getInputStream().read() < 0) {
      throw new IOException("unshare cannot create the network namespace of " + address);
    }
  }

  /** Returns the TCP payload that this node has sent, including retransmissions. */
  public long readSentByteCount() throws IOException {
    return readPayloadByteCount(9);
  }

  /** The same for what it has received. */
  public long readReceivedByteCount() throws IOException {
    return readPayloadByteCount(1);
  }

  /** The column after {@code byteColumn} counts the packets. */
  private long readPayloadByteCount(int byteColumn) throws IOException {
    Path file = getProcessDirectory().resolve("net/dev");
    for (String line : Files.readAllLines(file)) {
      String[] columns = line.strip().split("[: ]+", -1);
      if (columns[0].equals(INTERFACE)) {
        return Long.parseLong(columns[byteColumn])
            - HEADER_BYTES * Long.parseLong(columns[byteColumn + 1]);
      }
    }
    throw new IOException(file + " does not list " + INTERFACE);
  }

  String getAddress() {
    return address;
  }

  long getProcessId() {
    return holder.pid();
  }

  /** Returns the name of the other end of this node's interface. */
  String getSwitchPort() {
    return "port" + holder.pid();
  }

  /** Returns a command that runs in this namespace, and is killed when its parent thread ends. */
  List<String> wrapCommand(String... command) {
    String namespaceOption = "--net=" + getProcessDirectory().resolve("ns/net");
    return Stream.concat(
            Stream.of("nsenter", namespaceOption, "setpriv", "--pdeathsig=KILL"),
            Stream.of(command))
        .toList();
  }

  /** Writes a script into {@code directory} that runs {@code executable} in this namespace. */
  Path writeLauncher(Path directory, String executable) throws IOException {
    String command =
        wrapCommand(executable).stream()
            .map(word -> "'" + word.replace("'", "'\\''") + "'")
            .collect(Collectors.joining(" "));
    Path script = directory.resolve("launcher");
    Files.writeString(script, "#!/bin/sh\nexec " + command + " \"$@\"\n");
    return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }

  void releaseNamespace() {
    holder.destroyForcibly().onExit().join();
  }

  private Path getProcessDirectory() {
    return Path.of("/proc", Long.toString(holder.pid()));
  }
}
