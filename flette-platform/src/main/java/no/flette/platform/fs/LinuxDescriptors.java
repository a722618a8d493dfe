package no.flette.platform.fs;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lists open files from /proc, for file systems on which a lease does not show the writers. */
final class LinuxDescriptors {
  private LinuxDescriptors() {}

  /** Returns the paths, relative to {@code root}, that the inspectable processes have open. */
  static Set<String> listFilesBelow(String root) throws IOException {
    Path rootPath = Path.of(root);
    Set<String> paths = new HashSet<>();
    try (DirectoryStream<Path> processes = Files.newDirectoryStream(Path.of("/proc"), "[0-9]*")) {
      for (Path process : processes) {
        listTargets(process.resolve("fd")).stream()
            .filter(target -> target.startsWith(rootPath))
            .forEach(target -> paths.add(rootPath.relativize(target).toString()));
      }
    }
    return paths;
  }

  private static List<Path> listTargets(Path descriptorDirectory) {
    List<Path> targets = new ArrayList<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(descriptorDirectory)) {
      for (Path descriptor : descriptors) {
        try {
          targets.add(Files.readSymbolicLink(descriptor));
        } catch (IOException _) {
          // The descriptor was closed after the listing.
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // The process has exited, or belongs to another user.
    }
    return targets;
  }
}
