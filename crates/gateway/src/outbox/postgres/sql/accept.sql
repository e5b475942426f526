-- Takes those keys that are new, and makes a group of their payments. Returns its id, and how many they are.
-- $1 session, $2 serial, $3 keys, $4 data digests, $5 topic digests, $6 drafts, $7 their bytes, $8 bytes a key
WITH new_group AS MATERIALIZED (
    SELECT nextval('tidelog_groups') AS id
), taken AS (
    INSERT INTO tidelog_keys
    SELECT key, (id << 20) + place - 1, data, topics
    FROM new_group, unnest($3::uuid[], $4::uuid[], $5::integer[]) WITH ORDINALITY AS offered(key, data, topics, place)
    -- All gateways take keys in the same order, so they cannot deadlock.
    ORDER BY key
    ON CONFLICT DO NOTHING
    RETURNING number
), total AS (
    SELECT count(*) AS count, range_agg(int8range(number, number + 1)) AS numbers FROM taken
), stored AS (
    INSERT INTO tidelog_pending (id, owner, accepted, open, bytes, drafts)
    SELECT id, $1, clock, numbers, $7, $6 FROM new_group, total, tidelog_outbox WHERE count > 0
)
UPDATE tidelog_sessions SET serial = $2, key_bytes = key_bytes + count * $8
FROM new_group, total WHERE tidelog_sessions.id = $1
RETURNING new_group.id, count
