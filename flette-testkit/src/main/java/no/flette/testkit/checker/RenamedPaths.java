package no.flette.testkit.checker;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import no.flette.core.PathKeys;

/**
 * Relates the paths of a run. Each rename changes one path component to a name never used before.
 */
final class RenamedPaths {
  private final Map<String, String> oldNamesByNewName = new HashMap<>();
  private final Map<String, Operation> directoryRenamesByTarget = new HashMap<>();
  private final List<Operation> directoryDeletes = new ArrayList<>();
  private final Set<String> fileTargets = new HashSet<>();
  private final Set<String> republishableCopyNames = new HashSet<>();

  RenamedPaths(List<Operation> operations) {
    for (Operation operation : operations) {
      if (operation.getKind() == OperationKind.RENAME_DIRECTORY) {
        directoryRenamesByTarget.put(operation.start().target(), operation);
      } else if (operation.getKind() == OperationKind.DELETE_DIRECTORY) {
        directoryDeletes.add(operation);
      }
      // A renamed copy becomes a new file.
      if (operation.getKind().isRename() && !FileNames.isCopy(operation.start().path())) {
        operation.written().forEach(written -> fileTargets.add(written.file()));
        oldNamesByNewName.put(
            PathKeys.getName(operation.start().target()),
            PathKeys.getName(operation.start().path()));
        operation.written().stream()
            .map(written -> PathKeys.getName(written.file()))
            .filter(FileNames::isCopy)
            .forEach(republishableCopyNames::add);
      }
    }
  }

  /**
   * Returns the path that {@code file}, or the file of which it is a copy, had before any rename.
   */
  String findOrigin(String file) {
    return Stream.of(splitPath(file)).map(this::findFirstName).collect(joining("/"));
  }

  /**
   * Returns whether renames can carry a version that was written at {@code source} to {@code file}.
   */
  boolean canFollow(String source, String file) {
    String[] sourceNames = splitPath(source);
    String[] names = splitPath(file);
    if (!findOrigin(source).equals(findOrigin(file))) {
      return false;
    }
    // A device that defers a rename shows newer versions as copies beside the old name.
    // Each rename of a file or its directory can be the winning one that a device has merged.
    return FileNames.isCopy(file)
        || fileTargets.contains(file)
        || IntStream.range(0, names.length)
            .allMatch(index ->
                names[index].equals(sourceNames[index])
                    || oldNamesByNewName.containsKey(names[index]));
  }

  /**
   * Returns the rename from the directory of {@code file} that led to that of {@code source}, if
   * the paths otherwise satisfy {@link #canFollow}.
   */
  Optional<Operation> findSkippedRename(String source, String file) {
    String directory = PathKeys.getParent(source);
    if (!canFollow(source, directory + "/" + PathKeys.getName(file))) {
      return Optional.empty();
    }
    Operation rename = directoryRenamesByTarget.get(directory);
    while (rename != null && !rename.start().path().equals(PathKeys.getParent(file))) {
      rename = directoryRenamesByTarget.get(rename.start().path());
    }
    return Optional.ofNullable(rename);
  }

  /**
   * Returns the start of the first delete of the directory of {@code rename} under a new name. Such
   * a delete replaces the rename, so surviving files can have the earlier name.
   */
  long findUndoMillis(Operation rename) {
    String origin = findOrigin(rename.start().path());
    return directoryDeletes.stream()
        .filter(delete -> delete.endMillis() >= rename.getStartMillis())
        .filter(delete -> directoryRenamesByTarget.containsKey(delete.start().path()))
        .filter(delete -> !delete.start().path().equals(rename.start().path()))
        .filter(delete -> findOrigin(delete.start().path()).equals(origin))
        .mapToLong(Operation::getStartMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns whether a rename of its directory may have made the copy an ordinary file. */
  boolean isRepublishableCopy(String file) {
    return republishableCopyNames.contains(PathKeys.getName(file));
  }

  private String findFirstName(String name) {
    String oldName = oldNamesByNewName.get(name);
    return oldName == null ? name : findFirstName(oldName);
  }

  private static String[] splitPath(String file) {
    return FileNames.getOriginalPath(file).split("/", -1);
  }
}
