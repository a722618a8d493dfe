package no.flette.device.install;

import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import no.flette.core.Dot;
import no.flette.core.Version;
import no.flette.device.index.Snapshot;
import no.flette.device.transfer.FileStager;
import no.flette.platform.Lane;
import org.jspecify.annotations.Nullable;

/** One operation on its way through staging and the swap. */
final class InstallJob {
  /**
   * A complete file in the private area.
   *
   * @param needsSync false for a moved file, whose removal from the old path is already durable
   */
  record StagedFile(String path, Dot dot, Snapshot snapshot, boolean needsSync) {}

  /** The new path of a renamed file, as seen by the job that removes the old path. */
  interface Move {
    /** Offers the removed file, whose content is verified. Returns whether it was accepted. */
    boolean offerFile(SwapExecutor.Displaced displaced);

    /** Reports that the file will not be available soon. */
    void abortMove();
  }

  final Operation operation;
  final Lane lane;
  final FileStager.@Nullable LocalSource source;

  /** Returns whether the operation may still be applied. */
  final BooleanSupplier isValid;

  private final BiConsumer<InstallJob, Outcome> onDone;

  /** The file to swap in. After the job, it is set only if that file remains for a retry. */
  @Nullable StagedFile staged;

  @Nullable Move move;

  InstallJob(
      Operation operation,
      Lane lane,
      FileStager.@Nullable LocalSource source,
      BooleanSupplier isValid,
      BiConsumer<InstallJob, Outcome> onDone) {
    this.operation = operation;
    this.lane = lane;
    this.source = source;
    this.isValid = isValid;
    this.onDone = onDone;
  }

  Version getVersion() {
    return Objects.requireNonNull(Objects.requireNonNull(operation.target()).version());
  }

  long getSize() {
    return getVersion().item().getFileSize();
  }

  void finishJob(Outcome outcome) {
    onDone.accept(this, outcome);
  }
}
