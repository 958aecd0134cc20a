SELECT id, total_cents, status, created_at FROM shop_orders WHERE customer_id = :customer ORDER BY created_at DESC LIMIT 20;
