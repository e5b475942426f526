-- Takes over the oldest groups of sessions whose lease has run out, and returns their ids.
-- $1 session, $2 whether to relieve gateways that are alive but get no outcomes, $3 about how many bytes
WITH orphans AS (
    SELECT id, bytes FROM tidelog_pending
    WHERE owner <> $1 AND owner NOT IN (
        SELECT id FROM tidelog_sessions, tidelog_outbox WHERE alive_until >= clock AND (moving_until >= clock OR NOT $2)
    )
    ORDER BY id LIMIT 1000 FOR UPDATE SKIP LOCKED
), counted AS (
    SELECT id, sum(bytes) OVER (ORDER BY id) - bytes AS before FROM orphans
)
UPDATE tidelog_pending SET owner = $1 WHERE id = ANY(ARRAY(SELECT id FROM counted WHERE before < $3::bigint))
RETURNING id
