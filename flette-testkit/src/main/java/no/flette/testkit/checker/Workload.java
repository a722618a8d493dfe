package no.flette.testkit.checker;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import no.flette.core.PathKeys;
import no.flette.testkit.checker.Event.OperationStarted;
import no.flette.testkit.process.TestFiles;

/** Chooses a device's operations from the seed and from the files that the device shows. */
final class Workload {
  private static final int MEAN_INTERVAL_MILLIS = 700;
  private static final int DOCUMENTS_PER_DEVICE = 8;
  private static final int DOCUMENTS_PER_DIRECTORY = 6;

  /** A resolution's effect is known only as a bound, so most documents are never resolved. */
  private static final String RESOLVABLE_PREFIX = "resolvable-";

  private static final List<OperationKind> WEIGHTED_KINDS =
      Stream.of(OperationKind.values())
          .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
          .toList();

  private final Plan plan;
  private final String device;
  private final SplittableRandom random;
  private int operationCount;

  /** Continues after {@code operationCount} operations of earlier runs of the recorder. */
  Workload(Plan plan, String device, int operationCount) {
    this.plan = plan;
    this.device = device;
    this.operationCount = operationCount;
    this.random = new SplittableRandom(List.of(plan.seed(), device, operationCount).hashCode());
  }

  long drawIntervalMillis() {
    return Math.round(MEAN_INTERVAL_MILLIS * random.nextExponential());
  }

  /** Returns the operation that tells the other devices that this one has stopped. */
  OperationStarted createLastOperation(long timeMillis) {
    return new OperationStarted(
        timeMillis,
        allocateId(),
        OperationKind.SAVE_BY_SWAP,
        getDoneFile(device),
        "",
        Contents.HEADER_BYTES);
  }

  static String getDoneFile(String device) {
    return FileNames.DONE_DIRECTORY + "/" + device;
  }

  /** Returns the next operation. For a resolution, its path is the conflict copy to keep. */
  OperationStarted drawOperation(long timeMillis, Map<String, String> shownFiles) {
    String id = allocateId();
    while (true) {
      // All devices start with an edit of the ignore file, which puts it in conflict.
      OperationKind kind =
          operationCount == 1
              ? OperationKind.CREATE_IGNORED
              : WEIGHTED_KINDS.get(random.nextInt(WEIGHTED_KINDS.size()));
      Optional<String> path = drawPath(kind, id, shownFiles);
      if (path.isPresent()) {
        String target =
            switch (kind) {
              case RENAME ->
                  PathKeys.getParent(path.get()) + "/renamed-" + id + FileNames.DOCUMENT_EXTENSION;
              case RENAME_DIRECTORY -> FileNames.SHARED_DIRECTORY + "/renamed-" + id;
              case RESOLVE -> shownFiles.getOrDefault(path.get(), "");
              default -> "";
            };
        int size = kind.isSave() ? drawSize(path.get()) : 0;
        return new OperationStarted(timeMillis, id, kind, path.get(), target, size);
      }
    }
  }

  private String allocateId() {
    return device + "-" + operationCount++;
  }

  private Optional<String> drawPath(OperationKind kind, String id, Map<String, String> files) {
    return switch (kind) {
      case SAVE_BY_SWAP, SAVE_BY_RENAMES, SAVE_IN_PLACE, SAVE_OPEN_DOCUMENT, DELETE, TOUCH ->
          random.nextInt(5) > 0
              ? Optional.of(drawDocument())
              : drawFile(files, file -> !FileNames.isCopy(file));
      case CREATE -> Optional.of("%s/%s/%s.bin".formatted(FileNames.ARCHIVE_DIRECTORY, device, id));
      case CREATE_IGNORED -> Optional.of(FileNames.SECRET_PREFIX + id);
      case DELETE_CONFLICT_COPY -> drawFile(files, FileNames::isCopy);
      case RENAME -> drawFile(files, _ -> true);
      case RENAME_DIRECTORY -> drawFile(files, _ -> true).map(PathKeys::getParent);
      case DELETE_DIRECTORY -> {
        String part = random.nextInt(3) > 0 ? "/renamed-" : "/";
        yield drawFile(files, file -> PathKeys.getParent(file).contains(part))
            .map(PathKeys::getParent);
      }
      case RESOLVE ->
          drawFile(files, file -> FileNames.isCopy(file) && file.contains(RESOLVABLE_PREFIX));
    };
  }

  /** Draws a rank whose probability is about proportional to 1/rank: Zipf with exponent 1. */
  private String drawDocument() {
    int documentCount = DOCUMENTS_PER_DEVICE * plan.deviceCount();
    int rank = (int) Math.pow(documentCount + 1, random.nextDouble());
    String prefix = rank % 4 == 3 ? RESOLVABLE_PREFIX : rank % 16 == 6 ? "large-" : "tegning på ";
    return "%s/directory-%d/%s%d%s"
        .formatted(
            FileNames.SHARED_DIRECTORY,
            rank % Math.ceilDiv(documentCount, DOCUMENTS_PER_DIRECTORY),
            prefix,
            rank,
            FileNames.DOCUMENT_EXTENSION);
  }

  private Optional<String> drawFile(Map<String, String> files, Predicate<String> filter) {
    List<String> candidates =
        files.keySet().stream()
            .filter(file -> file.startsWith(FileNames.SHARED_DIRECTORY + "/"))
            .filter(file -> file.endsWith(FileNames.DOCUMENT_EXTENSION))
            .filter(filter)
            .toList();
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(candidates.get(random.nextInt(candidates.size())));
  }

  private int drawSize(String path) {
    if (plan.hasRealSizes()) {
      return Contents.drawRealSize(random);
    }
    return path.contains("/large-") && random.nextInt(4) == 0
        ? random.nextInt(Contents.LARGE_FILE_BYTES, Contents.HUGE_FILE_BYTES)
        : Contents.HEADER_BYTES + TestFiles.drawFileSize(random);
  }
}
