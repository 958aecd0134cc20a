SELECT s.id, s.grams, o.total_cents, o.status FROM shop_orders o JOIN shop_shipments s ON s.order_id = o.id WHERE o.id = :id;
