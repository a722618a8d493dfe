package no.flette.testkit.setup;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import no.flette.testkit.process.CommandResult;

/**
 * A network namespace with its own address for each node. They share one bridge, which has no link
 * to this machine's network. Needs root and iproute2.
 */
final class NetworkNamespaces implements Hosts {
  private final String switchNamespace = "flette-" + UUID.randomUUID();
  private final List<String> nodeNames = new ArrayList<>();

  NetworkNamespaces() throws IOException {
    runIp("netns add %s", switchNamespace);
    runIp("-n %s link add name switch up type bridge", switchNamespace);
  }

  @Override
  public String getServerAddress(String nodeName, int serverIndex) throws IOException {
    ensureNamespace(nodeName);
    return getAddress(nodeName);
  }

  @Override
  public List<String> getCommandPrefix(String nodeName) throws IOException {
    ensureNamespace(nodeName);
    return List.of("ip", "netns", "exec", getNamespace(nodeName));
  }

  @Override
  public void close() throws IOException {
    for (String nodeName : nodeNames) {
      runIp("netns delete %s", getNamespace(nodeName));
    }
    runIp("netns delete %s", switchNamespace);
  }

  private void ensureNamespace(String nodeName) throws IOException {
    if (nodeNames.contains(nodeName)) {
      return;
    }
    String namespace = getNamespace(nodeName);
    runIp("netns add %s", namespace);
    nodeNames.add(nodeName);
    runIp(
        "-n %s link add name port%d up master switch type veth peer name eth0 netns %s",
        switchNamespace, nodeNames.size(), namespace);
    runIp("-n %s address add %s/24 dev eth0", namespace, getAddress(nodeName));
    runIp("-n %s link set eth0 up", namespace);
    runIp("-n %s link set lo up", namespace);
  }

  private String getNamespace(String nodeName) {
    return switchNamespace + "-" + nodeName;
  }

  private String getAddress(String nodeName) {
    return "198.51.100." + (nodeNames.indexOf(nodeName) + 1);
  }

  @FormatMethod
  private static void runIp(String format, Object... values) throws IOException {
    String command = "ip " + String.format(format, values);
    CommandResult.runCommand(new ProcessBuilder(command.split(" "))).requireSuccess();
  }
}
