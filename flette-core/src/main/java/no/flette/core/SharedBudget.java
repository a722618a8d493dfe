package no.flette.core;

/**
 * A limit on the total usage of several accounts, such as the queues of a device's folders. One
 * account alone can use all of it. Not thread-safe.
 *
 * <p>Each account also has a reserve that the others cannot take, so the total can exceed the limit
 * by one reserve per account. An exhausted account therefore has work of its own in progress, whose
 * completion resumes it: no account has to notify another.
 */
public final class SharedBudget {
  private final long totalLimit;
  private final long accountReserve;
  private long totalUsage;

  /** Requires {@code 0 < accountReserve <= totalLimit}. */
  public SharedBudget(long totalLimit, long accountReserve) {
    if (accountReserve <= 0 || accountReserve > totalLimit) {
      throw new IllegalArgumentException(
          "accountReserve " + accountReserve + " is not from 1 to totalLimit " + totalLimit);
    }
    this.totalLimit = totalLimit;
    this.accountReserve = accountReserve;
  }

  /** Returns whether the accounts together have reached the limit. */
  public boolean isExhausted() {
    return totalUsage >= totalLimit;
  }

  public Account openAccount() {
    return new Account();
  }

  /** The usage of one consumer. The consumer enforces the limit; the account only counts. */
  public final class Account {
    private long usage;

    private Account() {}

    public long getUsage() {
      return usage;
    }

    public void addUsage(long delta) {
      usage += delta;
      totalUsage += delta;
    }

    public void setUsage(long newUsage) {
      addUsage(newUsage - usage);
    }

    /** Returns whether the usage of other accounts can exhaust this one. */
    public boolean hasUsedReserve() {
      return usage >= accountReserve;
    }

    public boolean isExhausted() {
      return hasUsedReserve() && SharedBudget.this.isExhausted();
    }

    /** Returns whether more than half of the reserve or of the total limit is unused. */
    public boolean isMostlyUnused() {
      return 2 * usage < accountReserve || 2 * totalUsage < totalLimit;
    }
  }
}
