package no.flette.core;

import static no.flette.core.SmallLists.mapList;

import java.util.List;
import java.util.function.UnaryOperator;

/** The dot of a record, with the node at whose home path it merges. */
public record RecordId(FileId node, Dot dot) {
  static List<RecordId> mapDots(List<RecordId> ids, UnaryOperator<Dot> mapping) {
    return mapList(ids, id -> new RecordId(id.node, mapping.apply(id.dot)));
  }

  static DotSet collectDots(List<RecordId> ids) {
    return DotSet.ofDots(mapList(ids, RecordId::dot));
  }
}
