-- Gives those groups a validity that have none, and returns the one that each has now.
-- $1 session, $2 serial, $3 groups, $4 expiry, $5 lifetime
WITH locked AS (
    SELECT id FROM tidelog_pending WHERE id = ANY($3) ORDER BY id FOR UPDATE
), noted AS (
    UPDATE tidelog_sessions SET serial = $2 WHERE id = $1
)
UPDATE tidelog_pending SET expiry = coalesce(expiry, $4), lifetime = coalesce(lifetime, $5)
WHERE id = ANY(ARRAY(SELECT id FROM locked))
RETURNING id, expiry, lifetime
