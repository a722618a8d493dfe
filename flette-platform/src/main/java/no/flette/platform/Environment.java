package no.flette.platform;

import java.util.random.RandomGenerator;

/**
 * The sources of nondeterminism that every component of a node shares.
 *
 * @param random thread-safe, and cryptographically secure outside the simulator
 */
public record Environment(Scheduler scheduler, Clock clock, RandomGenerator random) {}
