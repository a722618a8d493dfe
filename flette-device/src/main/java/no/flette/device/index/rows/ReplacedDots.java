package no.flette.device.index.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import no.flette.core.DotSet;
import no.flette.device.index.store.RowReader;
import no.flette.device.index.store.RowWriter;
import no.flette.grid.format.WireTypes;
import no.flette.grid.proto.DotSetProto;

/**
 * Versions that the working copy shows, and that were replaced or deleted after {@code
 * afterMillis}.
 *
 * @param retentionMillis the folder's retention at that time
 */
public record ReplacedDots(long afterMillis, long retentionMillis, DotSet dots) {
  public ReplacedDots withDots(DotSet newDots) {
    return new ReplacedDots(afterMillis, retentionMillis, newDots);
  }

  public static byte[] encodeGroups(List<ReplacedDots> groups) {
    RowWriter row = new RowWriter();
    row.writeNumber(groups.size());
    for (ReplacedDots group : groups) {
      row.writeNumber(group.afterMillis());
      row.writeNumber(group.retentionMillis());
      row.writeBytes(WireTypes.toProto(group.dots()).toByteArray());
    }
    return row.toBytes();
  }

  public static List<ReplacedDots> decodeGroups(byte[] bytes) throws IOException {
    RowReader row = new RowReader(bytes);
    List<ReplacedDots> groups = new ArrayList<>();
    for (int remaining = row.readCount(); remaining > 0; remaining--) {
      groups.add(
          new ReplacedDots(
              row.readNumber(),
              row.readNumber(),
              WireTypes.fromProto(DotSetProto.parseFrom(row.readBytes()))));
    }
    return groups;
  }
}
