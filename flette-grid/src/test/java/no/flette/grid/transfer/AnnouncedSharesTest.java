package no.flette.grid.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import no.flette.core.PackId;
import no.flette.core.PackRange;
import no.flette.grid.format.ShareMessages;
import no.flette.grid.proto.Share;
import no.flette.grid.transfer.ShareDecoding.ReceivedShare;
import org.junit.jupiter.api.Test;

class AnnouncedSharesTest {
  private static final PackId PACK_ID = new PackId(1, 1);
  private static final PackRange RANGE = new PackRange(PACK_ID, 0, 6);
  private static final Share SHARE =
      ShareMessages.createShare(RANGE, ByteString.copyFromUtf8("abcdef"));

  private final AnnouncedShares shares = new AnnouncedShares();

  @Test
  void returnsOnlyIntactSharesOfDistinctServersThatCoverTheRange() {
    shares.addShare(1, SHARE);
    shares.addShare(1, SHARE);
    shares.addShare(2, SHARE.toBuilder().setCrc32C(0).build());
    shares.addShare(3, Share.getDefaultInstance());

    assertThat(shares.listShares(new PackRange(PACK_ID, 2, 3)))
        .containsExactly(new ReceivedShare(1, ByteString.copyFromUtf8("cde")));
    assertThat(shares.listShares(new PackRange(PACK_ID, 2, 5))).isEmpty();
  }

  @Test
  void oldestPackIsDroppedAtTheLimit() {
    shares.addShare(1, SHARE);
    int length = AnnouncedShares.MAX_TOTAL_BYTES / 2;
    PackRange last = RANGE;
    for (int index = 0; index < 2; index++) {
      last = new PackRange(new PackId(2, index), 0, length);
      shares.addShare(1, ShareMessages.createShare(last, ByteString.copyFrom(new byte[length])));
    }

    assertThat(shares.listShares(RANGE)).isEmpty();
    assertThat(shares.listShares(last)).hasSize(1);
  }
}
