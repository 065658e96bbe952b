"""Opens full clusters in which version 0.2.0 could no longer delete."""

import pytest
from support.full_cluster import ARCHIVE_DIRECTORY, FILLER_BODY, connect_without_retries, is_successful
from support.known_issues import expect_failure
from support.operations import connect_client
from support.process import wait_until
from support.s3 import MIB, list_keys, read_object
from support.stored_cluster import BUCKET, open_stored_cluster


class ReserveExhaustedError(Exception):
    pass


def delete_fillers_and_write(cluster):
    client = connect_client(cluster)
    assert read_object(client, BUCKET, "filler-1") == FILLER_BODY
    for key in list_keys(client, BUCKET, Prefix="filler-"):
        client.delete_object(Bucket=BUCKET, Key=key)
    wait_until(lambda: is_successful(client.put_object, Key="new", Body=FILLER_BODY), "a PUT succeeds")


@pytest.mark.parametrize("name", ["tags", "uploads"])
def test_deletes_resume(name, tmp_path):
    with open_stored_cluster(ARCHIVE_DIRECTORY / f"0.2.0-{name}.tar.xz", tmp_path) as cluster:
        delete_fillers_and_write(cluster)


@expect_failure(ReserveExhaustedError, "tags-block-deletes")
def test_deletes_resume_without_added_drives_after_tags_left_one_zone(tmp_path):
    with open_stored_cluster(ARCHIVE_DIRECTORY / "0.2.0-one-free-zone.tar.xz", tmp_path) as cluster:
        assert read_object(connect_client(cluster), BUCKET, "filler-1") == FILLER_BODY
        client = connect_without_retries(cluster)
        is_deleted = any(is_successful(client.delete_object, Key="filler-0") for _ in range(2))
        if not is_deleted:
            assert cluster.get_status()["free_bytes"] <= 3 * MIB
            cluster.stop()
            cluster.start(drives=2)
        delete_fillers_and_write(cluster)
    if not is_deleted:
        raise ReserveExhaustedError
