package no.flette.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class SharedBudgetTest {
  private final SharedBudget budget = new SharedBudget(100, 10);
  private final SharedBudget.Account first = budget.openAccount();
  private final SharedBudget.Account second = budget.openAccount();

  @Test
  void oneAccountCanUseTheTotalLimit() {
    assertThat(fillAccount(first)).isEqualTo(100);
  }

  @Test
  void otherAccountsKeepTheirReserve() {
    fillAccount(first);

    assertThat(second.isMostlyUnused()).isTrue();
    assertThat(fillAccount(second)).isEqualTo(10);
    assertThat(second.isMostlyUnused()).isFalse();
  }

  @Test
  void releasedUsageIsAvailableToOtherAccounts() {
    fillAccount(first);
    fillAccount(second);
    first.setUsage(30);

    assertThat(second.isMostlyUnused()).isTrue();
    assertThat(fillAccount(second)).isEqualTo(70);
  }

  @Test
  void rejectsAnEmptyReserve() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SharedBudget(100, 0))
        .withMessageContaining("accountReserve 0");
  }

  private static long fillAccount(SharedBudget.Account account) {
    while (!account.isExhausted()) {
      account.addUsage(1);
    }
    return account.getUsage();
  }
}
