package no.flette.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import no.flette.cli.home.Home;
import no.flette.cli.home.NodeKind;

/** The homes in a cluster's directory. */
public record ClusterLayout(Path directory) {
  public ClusterLayout {
    directory = directory.toAbsolutePath();
  }

  public Path getAdministratorDirectory() {
    return directory.resolve("admin");
  }

  public NodeProcess getServer(int index) {
    return getNode(NodeKind.SERVER, index);
  }

  public NodeProcess getDevice(int index) {
    return getNode(NodeKind.DEVICE, index);
  }

  /** Returns whether the directory is missing or has no entries. */
  public boolean isEmpty() throws IOException {
    return listEntries(directory).isEmpty();
  }

  /** Returns the homes that are present, servers first. Fails if there are none. */
  public List<NodeProcess> listNodes() throws IOException {
    List<NodeProcess> nodes = new ArrayList<>();
    for (NodeKind kind : NodeKind.values()) {
      for (Path entry : listEntries(getParentDirectory(kind))) {
        if (Files.isDirectory(entry)) {
          nodes.add(new NodeProcess(kind, new Home(entry)));
        }
      }
    }
    if (nodes.isEmpty()) {
      throw new IOException(directory + " is not a cluster: it has no server or device homes");
    }
    return nodes;
  }

  private NodeProcess getNode(NodeKind kind, int index) {
    String name = String.format(Locale.ROOT, "%c%03d", kind.toString().charAt(0), index);
    return new NodeProcess(kind, new Home(getParentDirectory(kind).resolve(name)));
  }

  private Path getParentDirectory(NodeKind kind) {
    return directory.resolve(kind + "s");
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }
}
