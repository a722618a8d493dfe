package no.flette.core;

import java.util.List;
import java.util.function.UnaryOperator;

/** The dot of a record, with the node at whose home path it merges. */
public record RecordId(FileId node, Dot dot) {
  static List<RecordId> mapDots(List<RecordId> ids, UnaryOperator<Dot> mapping) {
    return ids.stream().map(id -> new RecordId(id.node, mapping.apply(id.dot))).toList();
  }

  static DotSet collectDots(List<RecordId> ids) {
    return DotSet.ofDots(ids.stream().map(RecordId::dot).toList());
  }
}
