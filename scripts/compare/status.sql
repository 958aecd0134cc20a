\set status random(1, 4)
UPDATE shop_orders SET status = :status, version = version + 1 WHERE id = :id;
