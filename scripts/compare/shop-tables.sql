-- The tables of `leasegrid bench orders`, with references and statuses that are digits, since pgbench has no strings.
CREATE TABLE shop_orders (
  id bigserial PRIMARY KEY, reference text NOT NULL, customer_id bigint NOT NULL, status text NOT NULL,
  total_cents bigint NOT NULL, version bigint NOT NULL DEFAULT 0, created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE shop_items (id bigserial PRIMARY KEY, order_id bigint NOT NULL, sku int NOT NULL, price_cents bigint NOT NULL);
CREATE TABLE shop_shipments (id bigserial PRIMARY KEY, order_id bigint NOT NULL, grams int NOT NULL);
CREATE TABLE shop_events (
  id bigserial PRIMARY KEY, order_id bigint NOT NULL, kind text NOT NULL, at timestamptz NOT NULL DEFAULT now());
\copy shop_orders FROM PROGRAM 'seq 1000000 | awk ''{ printf "%d\t%.0f\t%d\t%d\t%d\t0\t2020-01-01 %02d:%02d:%05.2f+00\n", $1, $1 * 2654435761 % 2^32, 1 + int(rand()^3 * 50000) * 7919 % 50000, ($1 > 900000) * (1 + $1 % 4), 100 + $1 % 99900, $1 / 360000, $1 / 6000 % 60, $1 % 6000 / 100 }'''
\copy shop_items FROM PROGRAM 'seq 1000000 | awk ''{ printf "%d\t%d\t%d\t%d\n", $1, $1, $1 % 5000, 100 + $1 % 99900 }'''
\copy shop_shipments FROM PROGRAM 'seq 2000000 | awk ''$1 % 2 || rand() < 0.25 { printf "%d\t%d\t%d\n", $1, ($1 + 1) / 2, 50 + rand() * 30000 }'''
\copy shop_events FROM PROGRAM 'seq 1000000 | awk ''{ printf "%d\t%d\tplaced\t2020-01-01\n", $1, $1 }'''
SELECT setval('shop_orders_id_seq', 1000000), setval('shop_items_id_seq', 1000000),
  setval('shop_shipments_id_seq', 2000000), setval('shop_events_id_seq', 1000000) \g /dev/null
CREATE UNIQUE INDEX ON shop_orders (reference);
CREATE INDEX ON shop_orders (customer_id, created_at);
CREATE INDEX ON shop_orders (status);
CREATE INDEX ON shop_items (order_id);
CREATE INDEX ON shop_shipments (order_id);
CREATE INDEX ON shop_events (order_id);
VACUUM ANALYZE;
