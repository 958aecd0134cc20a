a> CREATE TABLE orders (id int PRIMARY KEY, n int); CREATE TABLE lines (id int PRIMARY KEY, n int)
a> INSERT INTO orders VALUES (1, 0); INSERT INTO lines VALUES (1, 0)

# Statements with no BEGIN confirm their lease at their end, as a block does.
a> SELECT lease_acquire('orders', 1, ttl => '1 hour', attach => false)
= token
a> SELECT lease_use('orders', 1, {token}); SELECT lease_revoke('orders', 1); SELECT n FROM lines WHERE id = 1
ERROR 55L01

# A command that waited for a change of its table is tried again.
a> BEGIN; LOCK TABLE lines; TRUNCATE lines; INSERT INTO lines VALUES (1, 1)
b> BEGIN; LOCK TABLE orders
b> LOCK TABLE lines
WAITS
a> COMMIT
b resumes
b> TRUNCATE lines; INSERT INTO lines VALUES (1, 2)
c> CREATE TABLE copied AS SELECT * FROM lines WHERE id = 1 FOR SHARE
WAITS
b> COMMIT
c resumes
c> SELECT * FROM copied
1|2

# A change of definition takes the snapshot of REPEATABLE READ too.
a> BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE notes (id int PRIMARY KEY)
b> UPDATE orders SET n = 5
a> INSERT INTO notes SELECT n FROM orders; SELECT * FROM notes
0
a> COMMIT
