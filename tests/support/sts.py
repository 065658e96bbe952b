"""Scoped credentials over STS, with boto3."""

import json
from collections.abc import Mapping
from typing import Any

import boto3
from botocore.config import Config

from support.s3 import REGION

ROLE_ARN = "arn:aws:iam::123456789012:role/any"


def create_sts_client(endpoint: str, credentials: Mapping[str, str], **config: Any) -> Any:
    """`config` has arguments of botocore's Config."""
    session = boto3.Session(
        credentials["access_key_id"], credentials["secret_access_key"], credentials.get("session_token"), REGION
    )
    return session.client("sts", endpoint_url=endpoint, config=Config(**config))


def make_policy(bucket: str, prefix: str, *actions: str) -> str:
    arn = f"arn:aws:s3:::{bucket}"
    statements: list[dict[str, object]] = [{"Effect": "Allow", "Action": actions, "Resource": f"{arn}/{prefix}*"}]
    if "s3:ListBucket" in actions:
        condition = {"StringLike": {"s3:prefix": f"{prefix}*"}}
        statements.append({"Effect": "Allow", "Action": "s3:ListBucket", "Resource": arn, "Condition": condition})
    return json.dumps({"Version": "2012-10-17", "Statement": statements})


def assume_role(sts: Any, session_name: str, policy: str, **arguments: Any) -> dict[str, str]:
    """Returns credentials in the form that create_client takes."""
    issued = sts.assume_role(RoleArn=ROLE_ARN, RoleSessionName=session_name, Policy=policy, **arguments)["Credentials"]
    return {
        "access_key_id": issued["AccessKeyId"],
        "secret_access_key": issued["SecretAccessKey"],
        "session_token": issued["SessionToken"],
    }
