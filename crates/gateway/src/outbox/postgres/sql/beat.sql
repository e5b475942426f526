-- Moves the clock on, renews this session's leases, and reports on the whole outbox.
-- $1 session, $2 the time by this gateway's count, $3 lease, $4 whether it gets outcomes
WITH outbox AS (
    UPDATE tidelog_outbox SET clock = greatest(clock, $2) RETURNING *
), renewed AS (
    UPDATE tidelog_sessions
    SET alive_until = clock + $3, moving_until = CASE WHEN $4 THEN clock + $3 ELSE moving_until END
    FROM outbox WHERE id = $1
)
SELECT clock, is_old, (keys - freed_key_bytes)::bigint, (receipts - freed_receipt_bytes)::bigint,
    coalesce(clock - (SELECT accepted FROM tidelog_pending ORDER BY id LIMIT 1), 0)
FROM outbox, (SELECT sum(key_bytes) AS keys, sum(receipt_bytes) AS receipts FROM tidelog_sessions) AS total
