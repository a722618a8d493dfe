package no.flette.grid.trust;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import no.flette.core.Hash;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.Fact;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Statement;

/** A statement in its signed form, with the digest that the signature covers. */
record SignedStatement(Signed signed, Hash digest, Statement statement) {
  static final int FORMAT_VERSION = 1;
  static final int MAX_BYTES = 1 << 20;

  static final Comparator<SignedStatement> APPLICATION_ORDER =
      Comparator.comparingLong((SignedStatement entry) -> entry.statement().getSequence())
          .thenComparing(entry -> entry.digest().toBytes(), Arrays::compareUnsigned);

  static SignedStatement parseStatement(Signed signed, Hash digest) throws IOException {
    Statement statement = Statement.parseFrom(signed.getPayload());
    FormatException.checkVersion(
        "membership statement", statement.getFormatVersion(), FORMAT_VERSION);
    for (Fact fact : statement.getFactsList()) {
      checkWrappedValues(fact);
    }
    return new SignedStatement(signed, digest, statement);
  }

  private static void checkWrappedValues(Fact fact) throws FormatException {
    if (fact.hasKey()) {
      Secrets.checkKeyLength("wrapped folder key", fact.getKey().getWrappedKey());
    } else if (fact.hasEpoch()) {
      Secrets.checkKeyLength("wrapped previous key", fact.getEpoch().getWrappedPreviousKey());
    } else if (fact.hasMilestoneRelease()) {
      var _ = WireTypes.toHash(fact.getMilestoneRelease().getMilestoneId());
    } else if (fact.hasFolder()) {
      int nameBytes = fact.getFolder().getEncryptedName().size();
      FormatException.checkRange("folder name length", nameBytes, 1, Names.MAX_FOLDER_NAME_BYTES);
    }
  }

  /** Returns a short name for gossip. Only the administrator could construct a collision. */
  long getId() {
    return digest.word0();
  }
}
