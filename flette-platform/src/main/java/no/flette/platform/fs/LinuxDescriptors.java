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
  /** The default UID_MIN and UID_MAX of login.defs. */
  private static final int MIN_LOGIN_USER_ID = 1000;

  private static final int MAX_LOCAL_USER_ID = 60_000;

  /** Directory services assign the IDs above that of nobody. */
  private static final int NOBODY_USER_ID = 65_534;

  private static final int GROUP_AND_OTHER_WRITE = 022;

  private LinuxDescriptors() {}

  /** Returns the other users that have a process. Their descriptors are hidden. */
  static Set<Integer> listOtherUsers() throws IOException {
    Set<Integer> userIds = new HashSet<>();
    for (Path process : listProcesses()) {
      Statx entry = Statx.readPath(process.toString());
      if (entry != null) {
        userIds.add(entry.userId());
      }
    }
    userIds.remove((Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
    return userIds;
  }

  /** Returns whether one of {@code userIds}, other than a system account, may write to a file. */
  static boolean isWritableByAny(Set<Integer> userIds, int ownerId, int mode) {
    return userIds.stream()
        .filter(id -> id >= MIN_LOGIN_USER_ID && (id <= MAX_LOCAL_USER_ID || id > NOBODY_USER_ID))
        .anyMatch(id -> id == ownerId || (mode & GROUP_AND_OTHER_WRITE) != 0);
  }

  /** Returns the paths, relative to {@code root}, that the inspectable processes have open. */
  static Set<String> listFilesBelow(String root) throws IOException {
    Path rootPath = Path.of(root);
    Set<String> paths = new HashSet<>();
    for (Path process : listProcesses()) {
      listTargets(process.resolve("fd")).stream()
          .filter(target -> target.startsWith(rootPath))
          .forEach(target -> paths.add(rootPath.relativize(target).toString()));
    }
    return paths;
  }

  private static List<Path> listProcesses() throws IOException {
    List<Path> directories = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(Path.of("/proc"), "[0-9]*")) {
      entries.forEach(directories::add);
    }
    return directories;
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
