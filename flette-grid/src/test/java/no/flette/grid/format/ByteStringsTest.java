package no.flette.grid.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteStringsTest {
  @Test
  void viewOfASubstringSharesItsArray() {
    byte[] bytes = {1, 2, 3, 4, 5};
    ByteBuffer view =
        ByteStrings.getArrayView(UnsafeByteOperations.unsafeWrap(bytes).substring(1, 4));
    assertThat(view.arrayOffset() + view.position()).isEqualTo(1);
    assertThat(view.array()).isSameAs(bytes);
    assertThat(view).isEqualTo(ByteBuffer.wrap(new byte[] {2, 3, 4}));
  }

  @Test
  void viewOfDiscontiguousOrDirectDataHasAllBytes() {
    ByteString heap = ByteString.copyFromUtf8("abc".repeat(100));
    ByteString direct = UnsafeByteOperations.unsafeWrap(ByteBuffer.allocateDirect(300));
    for (ByteString data :
        List.of(ByteString.EMPTY, direct, heap.concat(heap), heap.concat(direct))) {
      assertThat(ByteStrings.getArrayView(data)).isEqualTo(ByteBuffer.wrap(data.toByteArray()));
    }
  }
}
