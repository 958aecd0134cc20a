\set reference random(4294967296, 9000000000000000000)
\set total random(100, 100000)
\set sku random(0, 4999)
\set grams random(50, 30000)
BEGIN;
INSERT INTO shop_orders (reference, customer_id, status, total_cents) VALUES (:reference, :customer, '1', :total) RETURNING id \gset
INSERT INTO shop_items (order_id, sku, price_cents) VALUES (:id, :sku, :total);
INSERT INTO shop_shipments (order_id, grams) VALUES (:id, :grams);
INSERT INTO shop_events (order_id, kind) VALUES (:id, 'placed');
COMMIT;
