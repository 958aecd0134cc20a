INSERT INTO shop_events (order_id, kind) VALUES (:id, 'scanned') RETURNING id;
