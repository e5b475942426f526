-- Records outcomes for those payments that are still open. A run lies within one group.
-- $1 session, $2 serial, $3 settlements, $4 bytes a run. For each run: $5 first number, $6 count, $7 slot,
-- $8 index, $9 the place of its settlement in $3
WITH runs AS (
    SELECT * FROM unnest($5::bigint[], $6::integer[], $7::bigint[], $8::integer[], $9::integer[])
        AS run(first, count, slot, index, place)
), locked AS MATERIALIZED (
    -- This waits for a gateway that is settling the same group, and then sees what it has left open.
    SELECT id, open FROM tidelog_pending WHERE id = ANY(ARRAY(SELECT first >> 20 FROM runs)) ORDER BY id FOR UPDATE
), won AS (
    SELECT id, runs.*, unnest(open * int8multirange(int8range(first, first + count))) AS part
    FROM runs JOIN locked ON id = first >> 20
), proofs AS MATERIALIZED (
    SELECT nextval('tidelog_receipts_id_seq') AS receipt, place, settlement
    FROM unnest($3::bytea[]) WITH ORDINALITY AS given(settlement, place) WHERE place IN (SELECT place FROM won)
), kept AS (
    INSERT INTO tidelog_receipts SELECT receipt, settlement FROM proofs
), recorded AS (
    INSERT INTO tidelog_outcomes
    SELECT lower(part), clock, receipt, slot, index + (lower(part) - first), upper(part) - lower(part)
    FROM won JOIN (SELECT receipt, place FROM proofs) AS ids USING (place), tidelog_outbox
), rest AS (
    SELECT id, open - parts AS open FROM locked JOIN (SELECT id, range_agg(part) AS parts FROM won GROUP BY id) AS each USING (id)
), shrunk AS (
    UPDATE tidelog_pending SET open = rest.open FROM rest WHERE tidelog_pending.id = rest.id AND NOT isempty(rest.open)
), finished AS (
    DELETE FROM tidelog_pending WHERE id = ANY(ARRAY(SELECT id FROM rest WHERE isempty(open)))
)
UPDATE tidelog_sessions SET
    serial = $2,
    slot = greatest(slot, (SELECT max(slot) FROM runs)),
    key_bytes = key_bytes + (SELECT count(*) FROM won) * $4,
    receipt_bytes = receipt_bytes + (SELECT coalesce(sum(length(settlement)), 0) FROM proofs)
WHERE id = $1
