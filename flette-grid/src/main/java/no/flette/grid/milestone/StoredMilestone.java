package no.flette.grid.milestone;

import com.google.protobuf.ByteString;
import no.flette.grid.format.ChunkSalts;
import no.flette.grid.format.Envelope;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.PageCodec;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.proto.MilestoneLabel;

/** A milestone with its verified header and its decrypted label. */
public record StoredMilestone(ParsedCheckpoint parsed, MilestoneLabel label) {
  static final Envelope LABEL_ENVELOPE =
      new Envelope("milestone label", 1, PageCodec.MAX_ENCODED_BYTES);

  /** {@code saltedLabel} is the plaintext of the label's chunks. */
  public static StoredMilestone parseLabel(ParsedCheckpoint parsed, ByteString saltedLabel)
      throws FormatException {
    MilestoneLabel label =
        LABEL_ENVELOPE.unwrapMessage(
            ChunkSalts.removeSalts(saltedLabel.toByteArray()), MilestoneLabel.parser());
    int pageCount = parsed.entryPages().size();
    FormatException.checkRange("page span count", label.getSpansCount(), pageCount, pageCount);
    return new StoredMilestone(parsed, label);
  }
}
