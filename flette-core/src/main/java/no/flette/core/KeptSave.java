package no.flette.core;

import org.jspecify.annotations.Nullable;

/**
 * The earlier save whose unchanged content a version publishes again.
 *
 * @param replacedDot set if the version only stands in for that one, because its permissions or a
 *     conflict copy beside it were changed. An edit or delete of that version then replaces this
 *     one too.
 * @param isChoice whether the change of a conflict copy caused that substitute
 */
public record KeptSave(
    String author, long timeMillis, @Nullable Dot replacedDot, boolean isChoice) {}
