package no.flette.core;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Capture} needs to know about a record that a working copy has applied.
 *
 * @param versionDot the version that it saves, keeps or gives a modification time
 * @param guard the dots of a KEEP's guard
 * @param rivals as in {@link Change.Keep}
 * @param keepsDeadVersion whether it is an enabled KEEP of a version that is known to be replaced
 */
public record BaseRecord(
    Dot dot,
    Kind kind,
    @Nullable Dot versionDot,
    DotSet guard,
    DotSet rivals,
    boolean keepsDeadVersion) {
  /** The types of {@link Change} that can be live. The ordinals are stored. */
  public enum Kind {
    SAVE,
    KEEP,
    ATTRIBUTE,
    LOCATION
  }

  public static BaseRecord ofSave(Dot dot) {
    return new BaseRecord(dot, Kind.SAVE, dot, DotSet.EMPTY, DotSet.EMPTY, false);
  }

  static BaseRecord of(Dot dot, Change change, boolean keepsDeadVersion) {
    return switch (change) {
      case Change.Save _ -> ofSave(dot);
      case Change.Keep keep ->
          new BaseRecord(
              dot,
              Kind.KEEP,
              keep.version().dot(),
              RecordId.collectDots(keep.guard()),
              keep.rivals(),
              keepsDeadVersion);
      case Change.Attribute attribute ->
          new BaseRecord(
              dot, Kind.ATTRIBUTE, attribute.versionDot(), DotSet.EMPTY, DotSet.EMPTY, false);
      case Change.Location _ ->
          new BaseRecord(dot, Kind.LOCATION, null, DotSet.EMPTY, DotSet.EMPTY, false);
      case Change.Remove _, Change.Collect _, Change.Claim _ ->
          throw new IllegalArgumentException("change is never applied: " + change);
    };
  }

  /** Returns whether this record saves, keeps or modifies one of {@code versionDots}. */
  public boolean belongsTo(DotSet versionDots) {
    return versionDot != null && versionDots.containsDot(versionDot);
  }

  boolean isAttribute() {
    return kind == Kind.ATTRIBUTE;
  }

  boolean isChmod() {
    return isAttribute() && versionDot == null;
  }

  BaseRecord mapDots(UnaryOperator<Dot> mapping) {
    return new BaseRecord(
        mapping.apply(dot),
        kind,
        versionDot == null ? null : mapping.apply(versionDot),
        guard.mapProvisionalDots(mapping),
        rivals.mapProvisionalDots(mapping),
        keepsDeadVersion);
  }
}
