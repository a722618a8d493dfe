package no.flette.testkit.simulator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.Violation.Invariant;
import org.jspecify.annotations.Nullable;

/** Identifies the versions in a working copy from file names and bytes, as a user would. */
final class WorkingCopyReader {
  static final String TEMPORARY_SUFFIX = ".tmp";
  static final String LOCK_SUFFIX = "#";

  private static final Pattern COPY_NAME =
      Pattern.compile("\\.(conflict|incoming)-d\\d{3}-\\d{8}-\\d{6}-[0-9a-f]{6}(?=[^/]*$)");

  /** How a version appears on disk. */
  enum Role {
    MAIN,
    CONFLICT_COPY,
    INCOMING_COPY,
    EMPTY_DIRECTORY
  }

  /**
   * A version and the entry that shows it.
   *
   * @param publishedPath the path of {@code key}, or the name of a copy that a device without an
   *     index published as an ordinary file
   */
  record ShownVersion(
      String diskPath, VersionKey key, String publishedPath, Role role, FileStat.Type type) {
    ShownVersion toOrdinaryFile() {
      return new ShownVersion(diskPath, key, diskPath, Role.MAIN, type);
    }
  }

  private final SimulatedDevice device;
  private final History history;
  private final ContentRegistry contents;
  private final Set<String> republishableCopyNames;

  WorkingCopyReader(
      SimulatedDevice device,
      History history,
      ContentRegistry contents,
      Set<String> republishableCopyNames) {
    this.device = device;
    this.history = history;
    this.contents = contents;
    this.republishableCopyNames = republishableCopyNames;
  }

  static Set<VersionKey> collectKeys(List<ShownVersion> shown) {
    return shown.stream().map(ShownVersion::key).collect(Collectors.toSet());
  }

  static boolean isApplicationFile(String path) {
    return path.endsWith(TEMPORARY_SUFFIX) || path.endsWith(LOCK_SUFFIX);
  }

  /** Returns whether the {@link History} records the versions of {@code path}. */
  static boolean isRecorded(String path) {
    return !isApplicationFile(path)
        && !IgnoreActions.isOwnFile(path)
        && !path.contains(ScriptedPhase.DIRECTORY);
  }

  static String removeCopyMarkers(String path) {
    return COPY_NAME.matcher(path).replaceAll("");
  }

  /** Returns the versions at the disk paths that {@code isIncluded} accepts. */
  List<ShownVersion> listVersions(Predicate<String> isIncluded) throws IOException {
    List<ShownVersion> versions = new ArrayList<>();
    for (Map.Entry<String, FileStat> entry : device.listEntries().entrySet()) {
      if (isIncluded.test(entry.getKey()) && isRecorded(entry.getKey())) {
        ShownVersion version = identifyEntry(entry.getKey(), entry.getValue().type());
        if (version != null) {
          versions.add(version);
        }
      }
    }
    return versions;
  }

  /** Returns null if {@code diskPath} is absent or an ordinary directory. */
  @Nullable ShownVersion findVersion(String diskPath) throws IOException {
    FileStat stat = device.getDisk().statPath(diskPath);
    return stat == null ? null : identifyEntry(diskPath, stat.type());
  }

  /** Returns the IDs of all contents on the disk, including those in the private directory. */
  List<Integer> listAllContentIds() throws IOException {
    List<Integer> ids = new ArrayList<>();
    for (Map.Entry<String, FileStat> entry : device.getDisk().listRecursively().entrySet()) {
      ids.add(identifyContent(entry.getKey(), entry.getValue().type()));
    }
    return ids;
  }

  int identifyContent(String diskPath) throws IOException {
    return identifyContent(
        diskPath, Objects.requireNonNull(device.getDisk().statPath(diskPath)).type());
  }

  private @Nullable ShownVersion identifyEntry(String diskPath, FileStat.Type type)
      throws IOException {
    int contentId = identifyContent(diskPath, type);
    VersionKey key = new VersionKey(diskPath, contentId);
    boolean isDirectory = type == FileStat.Type.DIRECTORY;
    if (isDirectory && contentId == ContentRegistry.UNKNOWN) {
      return null;
    }
    if (history.findVersions(key).isEmpty()) {
      history.getWrites().stream()
          .filter(write -> write.contentId == contentId)
          .forEach(write -> {
            history.renames.allowOldDirectory(write, diskPath);
            history.allowRevertedName(write, diskPath);
          });
    }
    if (!history.findVersions(key).isEmpty()) {
      return new ShownVersion(
          diskPath, key, diskPath, isDirectory ? Role.EMPTY_DIRECTORY : Role.MAIN, type);
    }
    ShownVersion copy = identifyCopy(diskPath, contentId, type);
    if (copy != null) {
      return copy;
    }
    throw new Violation(
        Invariant.P6_INTACT,
        device
            + " shows "
            + key
            + " ("
            + device.getDisk().statPath(diskPath)
            + "), which no user saved");
  }

  /** A name has a further marker only if a republished copy is itself in conflict. */
  private @Nullable ShownVersion identifyCopy(String diskPath, int contentId, FileStat.Type type) {
    Matcher marker = COPY_NAME.matcher(diskPath);
    while (marker.find()) {
      String ownerPath = diskPath.substring(0, marker.start()) + diskPath.substring(marker.end());
      Role role = marker.group(1).equals("conflict") ? Role.CONFLICT_COPY : Role.INCOMING_COPY;
      VersionKey key = new VersionKey(ownerPath, contentId);
      if (history.findVersions(key).isEmpty() && !COPY_NAME.matcher(ownerPath).find()) {
        history.getWrites().stream()
            .filter(write -> write.contentId == contentId)
            .forEach(write -> history.renames.allowCopyBeside(write, ownerPath));
      }
      if (!history.findVersions(key).isEmpty()) {
        return new ShownVersion(diskPath, key, ownerPath, role, type);
      }
      ShownVersion republished =
          republishableCopyNames.contains(PathKeys.getName(ownerPath))
              ? identifyCopy(ownerPath, contentId, type)
              : null;
      if (republished != null) {
        return new ShownVersion(diskPath, republished.key(), ownerPath, role, type);
      }
    }
    return null;
  }

  private int identifyContent(String diskPath, FileStat.Type type) throws IOException {
    SimulatedDisk disk = device.getDisk();
    return switch (type) {
      case FILE -> contents.identifyBytes(disk.readFile(diskPath));
      case SYMLINK ->
          ContentRegistry.parseId(
              disk.readSymlink(diskPath), ContentRegistry.SYMLINK_TARGET_PREFIX);
      case DIRECTORY, OTHER ->
          ContentRegistry.parseId(
              PathKeys.getName(diskPath), ContentRegistry.EMPTY_DIRECTORY_PREFIX);
    };
  }
}
