-- A batch task that aggregates into a hash table of about $HEAP MiB. It fetches no extension, and reads no file.
SET autoinstall_known_extensions = false;
SET autoload_known_extensions = false;
SET VARIABLE groups = getenv('HEAP')::BIGINT * 10000;
SET enable_external_access = false;
SELECT count(*), max(digest)
FROM (
    SELECT i // 2 AS id, min(md5_number(i::VARCHAR)) AS digest, avg(i), count(*)
    FROM range(2 * getvariable('groups')) numbers(i)
    GROUP BY id
);
