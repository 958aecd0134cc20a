\set reference :id * 2654435761 % 4294967296
SELECT id, total_cents, customer_id, status FROM shop_orders WHERE reference = :reference \gset
