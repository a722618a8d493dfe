package no.flette.testkit.scenario;

/** A restore by {@code alpha} loses no moved file, and changes only what it has planned. */
class RemoveNewScenarioTest extends BaseMilestoneScenarioTest {}
