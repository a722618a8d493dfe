package no.flette.bench.scale;

/**
 * One pass through the phases. Rounds are numbered from 1 and continue on the same files.
 *
 * @param onlineCount the number of devices that take part; the others are stopped
 */
record Round(int number, int onlineCount, Fault fault) {
  enum Fault {
    KILL,
    SUSPEND
  }
}
