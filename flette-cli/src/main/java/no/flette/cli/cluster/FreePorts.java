package no.flette.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for a local cluster by binding them briefly. */
public final class FreePorts {
  /** The range lies below the ephemeral ports, which outgoing connections could take meanwhile. */
  private static final int FIRST_PORT = 10_000;

  private static final int END_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private FreePorts() {}

  /** Returns the first of {@code count} consecutive ports that are free on loopback now. */
  public static int findRange(int count) throws IOException {
    int portCount = Math.clamp(count, 1, ClusterSpec.MAX_SERVER_COUNT);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
      if (isRangeFree(firstPort, portCount)) {
        return firstPort;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports from %d to %d".formatted(count, FIRST_PORT, END_PORT));
  }

  private static boolean isRangeFree(int firstPort, int count) throws IOException {
    try {
      for (int port = firstPort; port < firstPort + count; port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (BindException _) {
      return false;
    }
  }
}
