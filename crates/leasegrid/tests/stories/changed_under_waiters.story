a> CREATE TABLE steps (pos int PRIMARY KEY, owner text, name text); INSERT INTO steps VALUES (1, 'ann', 'pack'), (2, 'ann', 'ship')

# Keys are shifted and the first is filled again, by a row that looks the same to the waiter. None is left out.
a> BEGIN; UPDATE steps SET pos = 3 WHERE pos = 2; UPDATE steps SET pos = 2 WHERE pos = 1; INSERT INTO steps VALUES (1, 'ann', 'new')
b> DELETE FROM steps WHERE owner = 'ann'
WAITS
a> COMMIT
b resumes
AFFECTS 3

a> CREATE TABLE lots (id int PRIMARY KEY, name text UNIQUE, bid int, term interval, price numeric)
a> INSERT INTO lots VALUES (1, 'vase', 0, '30 days', 1.0)

# A value that only compares as equal has changed.
a> BEGIN; UPDATE lots SET term = '1 month', price = 1.00
b> DELETE FROM lots WHERE name = 'vase' AND date '2020-02-01' + term = '2020-03-02'
WAITS
c> DELETE FROM lots WHERE price::text = '1.0'
WAITS
a> COMMIT
b resumes
AFFECTS 0
c resumes
AFFECTS 0

# A volatile condition is tested again whatever was written, even the same values.
a> SELECT clock_timestamp() + '2 s'
= closes
a> BEGIN; UPDATE lots SET bid = bid
b> UPDATE lots SET bid = 10 WHERE name = 'vase' AND clock_timestamp() < '{closes}'
WAITS
a until> SELECT clock_timestamp() > '{closes}'
t
a> COMMIT
b resumes
AFFECTS 0

# But only for the row that was written. The others would pass one time in four.
a> INSERT INTO lots (id, bid) SELECT n, 0 FROM generate_series(2, 1000) n
a> BEGIN; UPDATE lots SET bid = 0 WHERE id = 1
b> UPDATE lots SET bid = 1 WHERE (id = 1 OR random() < 0.5) AND bid = 0
WAITS
a> COMMIT
b resumes
b> SELECT sum(bid) BETWEEN 380 AND 620 FROM lots
t

# A locking subquery shows no row that was inserted after its statement's snapshot.
a> CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (id int PRIMARY KEY, order_id int); INSERT INTO orders VALUES (1)
a> BEGIN; INSERT INTO orders VALUES (2); INSERT INTO lines VALUES (2, 2); UPDATE orders SET id = id WHERE id = 1
b> SELECT o.id, l.id FROM (SELECT * FROM orders WHERE id IN (1, 2) FOR UPDATE) o LEFT JOIN lines l ON l.order_id = o.id
WAITS
c> WITH o AS (SELECT id FROM orders WHERE id BETWEEN 1 AND 2 FOR UPDATE)
  DELETE FROM orders WHERE id IN (SELECT id FROM o WHERE NOT EXISTS (SELECT FROM lines WHERE order_id = o.id)) RETURNING id
WAITS
a> COMMIT
b resumes
1|NULL
c resumes
1

# A row that is deleted and inserted again is another row, so the waiter starts again and sees all of that transaction.
a> CREATE TABLE carts (id int PRIMARY KEY, note text); CREATE TABLE goods (cart int); INSERT INTO carts VALUES (1, 'old')
a> BEGIN; DELETE FROM carts WHERE id = 1; INSERT INTO carts VALUES (1, 'new') ON CONFLICT DO NOTHING; INSERT INTO goods VALUES (1)
b> DELETE FROM carts WHERE NOT EXISTS (SELECT FROM goods WHERE cart = id)
WAITS
a> COMMIT
b resumes
AFFECTS 0

# Also if two transactions do that while it waits for an earlier row.
a> INSERT INTO carts VALUES (2, 'old'), (3, 'old')
a> BEGIN; SELECT note FROM carts WHERE id = 2 FOR UPDATE
old
b> DELETE FROM carts WHERE NOT EXISTS (SELECT FROM goods WHERE cart = id) RETURNING id
WAITS
c> DELETE FROM carts WHERE id = 3
c> INSERT INTO carts VALUES (3, 'new'); INSERT INTO goods VALUES (3)
a> COMMIT
b resumes
2

# SKIP LOCKED follows an update, but takes no row for another that its subquery has tested.
a> CREATE TABLE trolleys (id int PRIMARY KEY, note text); CREATE TABLE wares (trolley int PRIMARY KEY)
a> INSERT INTO trolleys SELECT generate_series(1, 4), 'old'
a> BEGIN; DECLARE c CURSOR FOR SELECT id, note FROM trolleys WHERE NOT EXISTS (SELECT FROM wares WHERE trolley = id) ORDER BY id FOR UPDATE SKIP LOCKED
b> DELETE FROM trolleys WHERE id = 2; UPDATE trolleys SET note = 'updated' WHERE id = 1
b> INSERT INTO trolleys VALUES (2, 'new'); INSERT INTO wares VALUES (2)
a> FETCH c
1|updated
a> FETCH c
ERROR 40001

# Nor does a cursor take such a row under its own table lock.
a> ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT id, note FROM trolleys WHERE NOT EXISTS (SELECT FROM wares WHERE trolley = id) ORDER BY id FOR UPDATE
b> DELETE FROM trolleys WHERE id = 3; INSERT INTO trolleys VALUES (3, 'new'); INSERT INTO wares VALUES (3)
a> LOCK TABLE trolleys; FETCH ALL FROM c
ERROR 40001
a> ROLLBACK

# It is the same whether one transaction replaces the row or two do, by an insert or from another key.
a> DELETE FROM wares; DELETE FROM trolleys; INSERT INTO trolleys VALUES (11, 'old'), (12, 'old'); INSERT INTO wares VALUES (12)
a> BEGIN; DECLARE c CURSOR FOR SELECT id, note FROM trolleys WHERE NOT EXISTS (SELECT FROM wares WHERE trolley = id) ORDER BY id FOR UPDATE SKIP LOCKED
b> DELETE FROM trolleys WHERE id = 11; INSERT INTO trolleys VALUES (11, 'new'); INSERT INTO wares VALUES (11)
a> FETCH ALL FROM c
ERROR 40001
a> ROLLBACK
a> DELETE FROM wares; DELETE FROM trolleys; INSERT INTO trolleys VALUES (21, 'old'), (22, 'old'); INSERT INTO wares VALUES (22)
a> BEGIN; DECLARE c CURSOR FOR SELECT id, note FROM trolleys WHERE NOT EXISTS (SELECT FROM wares WHERE trolley = id) ORDER BY id FOR UPDATE SKIP LOCKED
b> DELETE FROM trolleys WHERE id = 21
b> INSERT INTO trolleys VALUES (21, 'new'); INSERT INTO wares VALUES (21)
a> FETCH ALL FROM c
ERROR 40001
a> ROLLBACK
a> DELETE FROM wares; DELETE FROM trolleys; INSERT INTO trolleys VALUES (31, 'old'), (32, 'old'); INSERT INTO wares VALUES (32)
a> BEGIN; DECLARE c CURSOR FOR SELECT id, note FROM trolleys WHERE NOT EXISTS (SELECT FROM wares WHERE trolley = id) ORDER BY id FOR UPDATE SKIP LOCKED
b> UPDATE trolleys SET id = 39 WHERE id = 31; UPDATE trolleys SET id = 31 WHERE id = 32; INSERT INTO wares VALUES (31)
a> FETCH ALL FROM c
ERROR 40001
a> ROLLBACK
