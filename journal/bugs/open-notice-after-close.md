# A closed document stayed announced as open

An independent tester (a model) closed documents after a colleague had renamed their directories. Some notices never ended: if the daemon removed
the old directory before listing it again, two of the three places that forget a directory kept its open documents. All three now share one method.

Test: the script `open_notice_after_close`.
