"""Django makes its test database, migrates its own applications, and uses and changes a model."""

from urllib.parse import urlsplit

import django
import pytest
from django.conf import settings
from django.db import IntegrityError, connection, models, transaction
from django.db.models.functions import Lower


@pytest.fixture
def migrated(url):
    at = urlsplit(url)
    login = {"NAME": at.path[1:], "USER": at.username, "PASSWORD": at.password, "HOST": at.hostname, "PORT": at.port}
    settings.configure(
        DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", **login}},
        INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes"],
    )
    django.setup()
    connection.creation.create_test_db(verbosity=0, autoclobber=True)
    yield
    connection.creation.destroy_test_db(login["NAME"], verbosity=0)


def test_django(migrated):
    from django.contrib.auth.models import User

    class Order(models.Model):
        user = models.ForeignKey(User, models.CASCADE)
        code = models.CharField(max_length=12, db_index=True)
        extra = models.JSONField(default=dict)

        class Meta:
            app_label = "auth"
            constraints = (models.UniqueConstraint(Lower("code"), name="one_code", condition=~models.Q(code="")),)

    with connection.schema_editor() as editor:
        editor.create_model(Order)
    user = User.objects.create(username="ann")
    Order.objects.bulk_create(Order(user=user, code=code, extra={"kg": 5}) for code in "ab")
    for values in {"user": user, "code": "A"}, {"user_id": 0}:
        with pytest.raises(IntegrityError), transaction.atomic():
            Order.objects.create(**values)

    longer = models.TextField()
    longer.set_attributes_from_name("code")
    with connection.schema_editor() as editor:
        editor.alter_field(Order, Order._meta.get_field("code"), longer)
    assert connection.introspection.get_constraints(connection.cursor(), "auth_order")["one_code"]["unique"]
    assert User.objects.filter(order__extra__kg__gt=4).annotate(n=models.Count("order")).get().n == 2
    assert user.delete()[1]["auth.Order"] == 2
