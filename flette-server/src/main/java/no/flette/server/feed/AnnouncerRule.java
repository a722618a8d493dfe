package no.flette.server.feed;

import java.util.List;
import no.flette.core.Dot;
import no.flette.core.ServerSet;
import no.flette.platform.net.Fingerprint;

/**
 * Selects the holders that announce a new commit to one subscriber at once. All holders compute the
 * same selection. journal/subscriptions.md compares the alternatives.
 */
public record AnnouncerRule(int serverNumber, Fingerprint subscriber) {
  /** Three announcements carry enough shares to decode, so one of the four may be late. */
  static final int PROMPT_COUNT = Integer.getInteger("flette.announcers", 4);

  /** A server that the commit does not list stands in for a failed holder, and never defers. */
  boolean isPrompt(Dot firstDot, ServerSet holders) {
    List<Integer> numbers = holders.numbers();
    int index = numbers.indexOf(serverNumber);
    // Rotating per commit gives every feed prompt batches, which take the deferred ones along.
    long rotation = (firstDot.replicaId() >> 1) + firstDot.counter() + subscriber.hex().hashCode();
    return index < 0 || Math.floorMod(rotation + index, numbers.size()) < PROMPT_COUNT;
  }
}
