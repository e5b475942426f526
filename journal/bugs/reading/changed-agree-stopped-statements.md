# A change of `agree` stopped a payee's statements

## How it showed
An independent test raised `agree` before the first charter, while a payee kept its cluster file. Then 8 of 20 statements failed. With an `agree` of 0, all did.

## Cause
We had made a statement carry the founders' list of mirrors, and judged its pages by that. But the pages were still gathered by the payee's own file, and with no `agree` the founders signed nothing.

## Fix
The writer fetches the list first, and reads by it. The founders of a cluster that has ever had a mirror also sign that there is no `agree`, so that one liar cannot send a payee to checkpoints that never come.
A file that has too few of the listed mirrors is refused, with the remedy. An `agree` of 0 takes a restart of the validators, and between their reload and that restart a statement is still refused, since they only vote.

## Test
`a_payee_whose_file_has_another_agree_than_the_founders_gets_its_statement`.
