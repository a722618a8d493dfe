package no.flette.testkit.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Every version of a run with the operations that displaced it. It uses no vector and prunes
 * nothing: a version is dead exactly if some operation took it out of a working copy.
 */
final class Ancestry {
  /** The allowed difference between the clocks of two machines. */
  static final long CLOCK_TOLERANCE_MILLIS = 250;

  /** Content at a path. A resolution writes content again, so there can be several writers. */
  static final class Version {
    final FileContent key;

    /** The original writer first. */
    final List<Operation> writers = new ArrayList<>();

    final List<Operation> displacers = new ArrayList<>();

    Version(FileContent key) {
      this.key = key;
    }

    @Override
    public String toString() {
      return key + " by " + writers.getFirst();
    }
  }

  private final Map<FileContent, Version> versions = new LinkedHashMap<>();
  private final Map<String, List<Version>> versionsByPath = new HashMap<>();
  private final Set<String> operationIds = new HashSet<>();

  /** Resolutions and incomplete operations, which may displace more than they recorded. */
  private final List<Operation> inexactOperations = new ArrayList<>();

  private final Map<String, List<Operation>> inexactOperationsByPath = new HashMap<>();

  Ancestry(List<Operation> operations) {
    for (Operation operation : operations) {
      operationIds.add(operation.start().id());
      if (!operation.isComplete() || operation.getKind() == OperationKind.RESOLVE) {
        inexactOperations.add(operation);
      }
      if (operation.getKind().isSave()) {
        addVersion(new FileContent(operation.start().path(), operation.start().id()), operation);
      } else if (operation.getKind().isRename()) {
        operation.written().forEach(key -> addVersion(key, operation));
      }
    }
    for (Operation operation : operations) {
      if (operation.getKind() == OperationKind.RESOLVE) {
        findVersion(new FileContent(operation.start().path(), operation.start().target()))
            .ifPresent(version -> version.writers.add(operation));
      }
      for (FileContent displaced : operation.displaced()) {
        // Deleting an incoming copy deletes nothing.
        findVersion(displaced)
            .filter(version ->
                version.key.equals(displaced) || !FileNames.isIncomingCopy(displaced.file()))
            .ifPresent(version -> version.displacers.add(operation));
      }
    }
  }

  Collection<Version> listVersions() {
    return versions.values();
  }

  List<Version> listVersions(String path) {
    return versionsByPath.getOrDefault(path, List.of());
  }

  /** Returns the version that a file shows, or nothing if no operation explains the file. */
  Optional<Version> findVersion(FileContent shown) {
    String file = shown.file();
    Version version = versions.get(shown);
    if (version == null) {
      version = versions.get(new FileContent(FileNames.getOriginalPath(file), shown.contentId()));
    }
    if (version != null || !operationIds.contains(shown.contentId())) {
      return Optional.ofNullable(version);
    }
    return inexactOperations.stream()
        .filter(rename ->
            rename.getKind().isRename() && FileNames.isWithin(file, rename.start().target()))
        .findAny()
        .map(rename -> addVersion(shown, rename));
  }

  /** Returns the earliest time at which what {@code writer} wrote may have been displaced. */
  long findFirstDisplacementMillis(Version version, Operation writer) {
    List<Operation> inexact =
        inexactOperationsByPath.computeIfAbsent(
            version.key.file(),
            path ->
                inexactOperations.stream()
                    .filter(operation -> FileNames.isWithin(path, operation.start().path()))
                    .toList());
    long firstMillis = Long.MAX_VALUE;
    for (List<Operation> candidates : List.of(version.displacers, inexact)) {
      for (Operation operation : candidates) {
        if (!operation.equals(writer)
            && operation.endMillis() + CLOCK_TOLERANCE_MILLIS >= writer.getStartMillis()) {
          firstMillis = Math.min(firstMillis, operation.getStartMillis());
        }
      }
    }
    return firstMillis;
  }

  /** Returns whether a chain of edits leads from {@code ancestor} to {@code descendant}. */
  boolean isAncestor(Version ancestor, Version descendant) {
    long limitMillis = descendant.writers.getFirst().endMillis() + CLOCK_TOLERANCE_MILLIS;
    Set<Version> visited = new HashSet<>();
    Deque<Version> pending = new ArrayDeque<>(List.of(ancestor));
    while (!pending.isEmpty()) {
      Version version = pending.pop();
      for (Operation edit : version.displacers) {
        Version child = versions.get(new FileContent(version.key.file(), edit.start().id()));
        if (child != null
            && edit.hasBase()
            && edit.getStartMillis() <= limitMillis
            && visited.add(child)) {
          pending.push(child);
        }
      }
    }
    return visited.contains(descendant);
  }

  private Version addVersion(FileContent key, Operation writer) {
    Version version = new Version(key);
    version.writers.add(writer);
    versions.put(key, version);
    versionsByPath.computeIfAbsent(key.file(), _ -> new ArrayList<>()).add(version);
    return version;
  }
}
