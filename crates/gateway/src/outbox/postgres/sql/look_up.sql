-- What is known of the keys in $1.
SELECT key, number, data, topics, receipt, slot, (index + (number - first))::integer,
    receipt IS NOT NULL OR EXISTS (SELECT FROM tidelog_pending WHERE id = number >> 20 AND open @> number)
FROM tidelog_keys LEFT JOIN LATERAL (
    SELECT * FROM tidelog_outcomes WHERE first <= number ORDER BY first DESC LIMIT 1
) AS nearest ON number < first + count
WHERE key = ANY($1)
