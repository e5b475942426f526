-- The runs of outcomes that hold some of the numbers from $1 up to and including $2, for each such pair.
SELECT first, count, slot, index FROM unnest($1::bigint[], $2::bigint[]) AS wanted(low, high), LATERAL (
    (SELECT * FROM tidelog_outcomes WHERE first < low ORDER BY first DESC LIMIT 1)
    UNION ALL
    (SELECT * FROM tidelog_outcomes WHERE first BETWEEN low AND high ORDER BY first)
) AS runs
WHERE first + count > low
