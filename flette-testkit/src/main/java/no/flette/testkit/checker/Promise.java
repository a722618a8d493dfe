package no.flette.testkit.checker;

/** What a violation breaks. docs/promise-checker.md has the definitions. */
enum Promise {
  P1("acknowledged versions"),
  P2("edits of a seen version"),
  P3("versions in conflict"),
  P4("deleted versions"),
  P5("deliveries to a device"),
  P6("versions written offline"),
  USER_ACTION("published changes"),
  NO_LEAK("ignored files"),
  SPACE("% of the saved bytes"),
  RETENTION("retained versions"),
  REPAIR("grid verifications"),
  INTEGRITY("files read"),
  CONVERGENCE("final trees"),
  STABILITY("nodes");

  /** What the report counts for this promise. */
  final String unit;

  Promise(String unit) {
    this.unit = unit;
  }
}
